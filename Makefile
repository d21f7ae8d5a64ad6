VERSION ?= $(shell git describe --tags --match "v*" --always --dirty 2>/dev/null || echo development)
TOOLS_DIRECTORY ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/shredstore/tools
WITH_TOOLS = PATH='$(TOOLS_DIRECTORY)/bin':"$$PATH"
DIST_DIRECTORY ?= dist
ARCHIVE ?= shredstore-$(VERSION)-linux-$(shell go env GOARCH)

# runtime/secret erases the key copies that the standard library makes.
export GOEXPERIMENT = runtimesecret
export CGO_ENABLED = 0

.PHONY: build demo test-tools test lint receipt-page release

build:
	go build -trimpath -o bin/shredstore \
		-ldflags '-X github.com/harbornote/shredstore/internal/api/wire.Release=$(VERSION)' ./cmd/shredstore

demo: build
	go run -trimpath ./cmd/demo bin/shredstore

test-tools:
	scripts/install-test-tools.sh '$(TOOLS_DIRECTORY)'

test: test-tools
	$(WITH_TOOLS) scripts/test.sh

lint: test-tools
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
	$(WITH_TOOLS) mypy --strict --ignore-missing-imports --cache-dir /dev/null client/examples

receipt-page:
	mkdir -p bin
	go run ./web/verify bin/verify.html

release: build receipt-page
	mkdir -p $(DIST_DIRECTORY)
	tar -czf $(DIST_DIRECTORY)/$(ARCHIVE).tar.gz --transform 's,^bin/verify.html,verify.html,;s,^,$(ARCHIVE)/,' \
		bin/shredstore bin/verify.html README.md CHANGELOG.md docs deploy
	cd $(DIST_DIRECTORY) && sha256sum $(ARCHIVE).tar.gz > $(ARCHIVE).tar.gz.sha256
