# The endpoints and the credential come from VANTRA_ENDPOINTS and VANTRA_CREDENTIAL.
loop: batch-2
limits:
  concurrency: [2, 14]
apply:
  http: {url: "http://127.0.0.1:7470/batch-2/parameters"}
read_parameters:
  concurrency:
    http: {url: "http://127.0.0.1:7470/batch-2/parameters", pointer: /concurrency}
channels:
  throughput:
    http: {url: "http://127.0.0.1:7470/batch-2/channels", pointer: /throughput}
