PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
TOOLS := $(CURDIR)/.tools
export PATH := $(PATH):$(TOOLS)/usr/bin

.PHONY: demo test test-statistics lint dist

demo: $(VENV)/.runtime-installed
	$(BIN)/vantra demo --exit $(DEMO_OPTIONS)

test: lint
	scripts/install-test-programs '$(TOOLS)'
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal \
		-m 'not statistics' $(PYTEST_OPTIONS)

# `make test` has a seeded sample of each of these. Set SEED to draw new fleets and fault schedules.
SEED ?= 0
test-statistics: export OPENBLAS_NUM_THREADS = 1
test-statistics: $(VENV)/.test-installed
	$(BIN)/pytest --numprocesses auto -m statistics $(PYTEST_OPTIONS)
	$(BIN)/python benchmarks/false_alarms.py --rates 0.001 --pairs 10000 --first-seed $(SEED)
	$(BIN)/python benchmarks/false_alarms.py --relays 2000 --modes aligned --kinds white --first-seed $(SEED)
	$(BIN)/python benchmarks/contract_cases.py --factors 1 10 --fleets 3 --first-seed $(SEED)
	$(BIN)/python benchmarks/fault_schedules.py --count 1000 --first-seed $(SEED)
	$(BIN)/python benchmarks/fault_schedules.py --count 500 --first-seed $(SEED) --changes
	$(BIN)/python benchmarks/fault_schedules.py --count 500 --first-seed $(SEED) --partitions --groups

lint: $(VENV)/.test-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

dist: | $(BIN)/pip
	rm -f dist/vantra*.whl
	$(BIN)/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir dist . ./packaging/agent

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.runtime-installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --no-compile --editable .
	touch $@

$(VENV)/.test-installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --no-compile --editable '.[test]'
	touch $@
