version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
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
    forbidigo:
      analyze-types: true
      forbid:
        - { pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: 'use timing.Clock, driver.Scheduler or core.Environment' }
        - { pattern: '^context\.With(Timeout|Deadline)', msg: timeouts belong to the implementations of driver's interfaces }
        - { pattern: '^synctest\.Test$', msg: 'it can crash the race detector; use virtualtime.RunInProcess' }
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
        key-service-logic:
          files: ["**/internal/keyservice/{accesskeys,driver,erasure,leases,lookup,membership,pacing,pending,schedule,events,state}/**", "!$test"]
          deny:
            - { pkg: os, desc: the simulation runs this package without I/O }
            - { pkg: net, desc: the simulation runs this package without I/O }
            - { pkg: github.com/harbornote/shredstore/internal/replication/transport, desc: use driver.Network }
            - { pkg: github.com/harbornote/shredstore/internal/replication/multiraft, desc: use driver.Group }
        partition-state:
          files: ["**/internal/storage/partition/state/**", "!$test"]
          list-mode: strict
          allow:
            - bytes
            - cmp
            - encoding/binary
            - errors
            - fmt
            - slices
            - github.com/harbornote/shredstore/internal/api/blobapi$
            - github.com/harbornote/shredstore/internal/api/export$
            - github.com/harbornote/shredstore/internal/api/storageapi$
            - github.com/harbornote/shredstore/internal/api/wire$
            - github.com/harbornote/shredstore/internal/replication/multiraft/statemachine$
            - github.com/harbornote/shredstore/internal/storage/engine$
            - github.com/harbornote/shredstore/internal/storage/engine/values$
        raft-core:
          files: ["**/internal/replication/multiraft/core/**", "!$test"]
          deny:
            - { pkg: os, desc: the simulation runs this package without I/O }
            - { pkg: net, desc: the simulation runs this package without I/O }
            - { pkg: math/rand, desc: the simulation must be repeatable }
            - { pkg: sync$, desc: a replica belongs to one worker }
            - { pkg: github.com/harbornote/shredstore/internal/replication/transport, desc: use Environment }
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
        server:
          files: ["**/internal/{api,backup,controller,crypto,gateway,keyservice,node,replication,storage,sys}/**", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/client, desc: servers use internal/api/adminapi }
        client:
          files: ["${base-path}/client/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/harbornote/shredstore/internal/api/adminapi
            - github.com/harbornote/shredstore/internal/api/liveness
            - github.com/harbornote/shredstore/internal/api/sigv4
            - github.com/harbornote/shredstore/internal/sys/wait
          deny:
            - { pkg: github.com/harbornote/shredstore/internal, desc: the public client imports no server package }
        receipt:
          files: ["${base-path}/receipt/*.go", "!$test"]
          deny:
            - { pkg: github.com/harbornote/shredstore/internal, desc: the offline verifier imports no server package }
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: _test\.go, linters: [funlen] }
      - { path: _test\.go, linters: [forbidigo], text: 'use of `(time|context)\.' }
      - path-except: internal/(keyservice/(accesskeys|driver|erasure|leases|lookup|membership|pacing|pending|schedule|events|state)|replication/multiraft/core)/
        linters: [forbidigo]
        text: 'use of `(time|context)\.'

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
