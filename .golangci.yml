version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - funlen
    - gocognit
    - gocritic
    - intrange
    - nolintlint
    - revive
    - sloglint
    - unconvert
    - wastedassign
  settings:
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    funlen:
      lines: 70
      statements: -1
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    sloglint:
      static-msg: true
      key-naming-case: snake
    # depguard sees direct imports only. test/imports checks the same rules
    # through every level of indirection.
    depguard:
      rules:
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal/keyservice, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/controller, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage$, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage/, desc: roles never import each other }
        keyservice:
          files: ["**/internal/keyservice/**", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal/gateway, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/controller, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage$, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage/, desc: roles never import each other }
        controller:
          files: ["**/internal/controller/**", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal/gateway, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/keyservice, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage$, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/storage/, desc: roles never import each other }
        ciphertext-only:
          files: ["**/internal/storage/**", "**/internal/backup/**", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal/gateway, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/keyservice, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/controller, desc: roles never import each other }
            - { pkg: github.com/harbornote/shredstore/internal/crypto/envelope, desc: storage and backup handle only ciphertext }
            - { pkg: github.com/harbornote/shredstore/internal/crypto/keytree, desc: storage and backup handle only ciphertext }
            - { pkg: github.com/harbornote/shredstore/internal/crypto/seal, desc: storage and backup handle only ciphertext }
        receipt:
          files: ["${base-path}/receipt/*.go", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal, desc: the offline verifier imports no server package }
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: _test\.go, linters: [funlen] }

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
