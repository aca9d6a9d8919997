"""What holds have cost in the loops' own objectives, and what an investigation would."""

from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable
from vantra.api.schemas import Identifier, ListPage, PageQuery, build_list_page, parse_page_range, select_page
from vantra.protocol.costs import InvestigationPlan, LoopCosts, OwnerCosts
from vantra.protocol.investigations import InvestigationRequest

routes = RouteTable()


class CostsQuery(PageQuery, frozen=True):
    loop: Identifier | None = None
    owner: Identifier | None = None


@routes.register_route("GET", "/v1/costs", READERS, serves_owners=True)
async def list_loop_costs(context: RequestContext, query: CostsQuery) -> ListPage[LoopCosts]:
    """List what the holds of the last 7 days have cost each loop, and the harm that limits would remove.

    The loops are ranked by their largest total cost, relative to its channel's ordinary mean.
    """
    start, end = parse_page_range(query)
    items, total_count = await context.coordinator.objective_costs.list_loop_costs(
        start, end, query.loop, query.owner, context.visibility
    )
    return build_list_page(items, total_count, end)


@routes.register_route("GET", "/v1/costs/owners", READERS, serves_owners=True)
async def list_owner_costs(context: RequestContext, query: PageQuery) -> ListPage[OwnerCosts]:
    """List the same costs and harms by owner, for each channel id, unit and goal."""
    return select_page(await context.coordinator.objective_costs.list_owner_costs(context.visibility), query)


@routes.register_route("POST", "/v1/investigations/plan", OPERATORS)
async def plan_investigation(context: RequestContext, request: InvestigationRequest) -> InvestigationPlan:
    """Estimate what an investigation would cost, with a cause and without. Nothing starts."""
    return await context.coordinator.estimates.plan_investigation(request)
