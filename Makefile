VERSION ?= $(shell git describe --tags --match "v*" --always --dirty 2>/dev/null || echo development)
TOOLS_DIRECTORY ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/shredstore/tools
WITH_TOOLS = PATH='$(TOOLS_DIRECTORY)/bin':"$$PATH"
DIST_DIRECTORY ?= dist
ARCHIVE ?= shredstore-$(VERSION)-linux-$(shell go env GOARCH)
ARCHIVE_FILES = README.md CHANGELOG.md docs journal deploy client/examples receipt/testdata/vectors
# These platforms get only the commands that verify evidence offline.
OFFLINE_PLATFORMS = darwin-amd64 darwin-arm64 windows-amd64
GO_BUILD = go build -trimpath -ldflags '-X github.com/harbornote/shredstore/internal/api/wire.Release=$(VERSION)'

# runtime/secret erases the key copies that the standard library makes.
export GOEXPERIMENT = runtimesecret
export CGO_ENABLED = 0

.PHONY: build build-offline demo test-tools test simulate-long simulate-race lint command-reference receipt-page release

build:
	$(GO_BUILD) -o bin/shredstore ./cmd/shredstore

build-offline:
	for platform in $(OFFLINE_PLATFORMS); do \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(GO_BUILD) -o bin/$$platform/ ./cmd/shredstore || exit; \
	done

demo: build
	go run -trimpath ./cmd/demo bin/shredstore

test-tools:
	scripts/install-test-tools.sh '$(TOOLS_DIRECTORY)'

test: test-tools
	$(WITH_TOOLS) scripts/test.sh $(TEST_FLAGS)

# The seeds differ from day to day. A failure prints its own.
simulate-long:
	SHREDSTORE_SIM_SEED=$${SEED:-$$(date +%Y%m%d)00} SHREDSTORE_SIM_SEED_COUNT=$${SEED_COUNT:-100} go test -timeout 0 ./test/simulation
	SHREDSTORE_LONG_TESTS=1 go test -timeout 0 ./test/mutation -run TestRevertingAFixFailsTheSimulation

simulate-race:
	go run ./test/scheduler/runtests -race ./test/simulation $(TEST_FLAGS) ./test/simulation

lint: test-tools
	for platform in $(OFFLINE_PLATFORMS); do GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o /dev/null ./cmd/shredstore || exit; done
	go build ./...
	go vet ./...
	go -C experiments vet ./...
	go -C tools build -o ../bin/golangci-lint github.com/golangci/golangci-lint/v2/cmd/golangci-lint
	bin/golangci-lint run ./...
	cd experiments && ../bin/golangci-lint run ./...
	$(WITH_TOOLS) shellcheck .ci/run $$(find . -name '*.sh')
	$(WITH_TOOLS) with-node-tools eslint --config tools/node/eslint.config.cjs .
	$(WITH_TOOLS) with-node-tools tsc --noEmit --checkJs --strict --target es2022 web/verify/page.js web/verify/globals.d.ts
	$(WITH_TOOLS) ruff check --no-cache .
	$(WITH_TOOLS) mypy --strict --ignore-missing-imports --cache-dir /dev/null client/examples experiments/fullsize

command-reference:
	go run ./cmd/commandreference > docs/reference/commands.md

receipt-page:
	mkdir -p bin
	go run ./web/verify bin/verify.html

release: build build-offline receipt-page
	mkdir -p $(DIST_DIRECTORY)
	tar -czf $(DIST_DIRECTORY)/$(ARCHIVE).tar.gz --transform 's,^bin/verify.html,verify.html,;s,^,$(ARCHIVE)/,' \
		bin/shredstore bin/verify.html $(ARCHIVE_FILES)
	cd $(DIST_DIRECTORY) && sha256sum $(ARCHIVE).tar.gz > $(ARCHIVE).tar.gz.sha256
	for platform in $(OFFLINE_PLATFORMS); do \
		archive=shredstore-$(VERSION)-$$platform; \
		tar -czf $(DIST_DIRECTORY)/$$archive.tar.gz --transform "s,^bin/\($$platform/\)\?,,;s,^,$$archive/," \
			bin/$$platform/* bin/verify.html $(ARCHIVE_FILES) && \
		(cd $(DIST_DIRECTORY) && sha256sum $$archive.tar.gz > $$archive.tar.gz.sha256) || exit; \
	done
