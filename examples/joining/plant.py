"""A simulated plant with an HTTP API: a batch scheduler's jobs warm a chiller's supply water.

GET and POST /LOOP/parameters, GET /LOOP/channels, and GET /metrics for Prometheus.
"""

import argparse
import random

from aiohttp import web


def create_application() -> web.Application:
    parameters = {"cooling-7": {"setpoint": 18.0}, "batch-2": {"concurrency": 8.0}}

    def measure_channels() -> dict[str, dict[str, float]]:
        setpoint, concurrency = parameters["cooling-7"]["setpoint"], parameters["batch-2"]["concurrency"]
        return {
            "cooling-7": {"supply_temp": random.gauss(setpoint + 0.05 * concurrency, 0.05)},
            "batch-2": {"throughput": random.gauss(concurrency * (24 - concurrency), 1.0)},
        }

    async def handle_parameters(request: web.Request) -> web.Response:
        if request.method == "POST":
            parameters[request.match_info["loop"]] |= await request.json()
        return web.json_response(parameters[request.match_info["loop"]])

    async def get_channels(request: web.Request) -> web.Response:
        return web.json_response(measure_channels()[request.match_info["loop"]])

    async def get_metrics(request: web.Request) -> web.Response:
        lines = [
            f'{name}{{loop="{loop_id}"}} {value}\n'
            for loop_id, channels in measure_channels().items()
            for name, value in channels.items()
        ]
        return web.Response(text="".join(lines))

    application = web.Application()
    application.router.add_route("*", "/{loop:cooling-7|batch-2}/parameters", handle_parameters)
    application.router.add_get("/{loop:cooling-7|batch-2}/channels", get_channels)
    application.router.add_get("/metrics", get_metrics)
    return application


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7470)
    web.run_app(create_application(), host="127.0.0.1", port=parser.parse_args().port)
