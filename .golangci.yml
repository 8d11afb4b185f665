version: "2"
linters:
  default: standard
  enable:
    - depguard
    - errorlint
    - misspell
    - unconvert
  settings:
    misspell:
      ignore-rules:
        - mosquitto
    depguard:
      rules:
        product:
          files: ["**/internal/core/**", "**/internal/lang/**", "**/internal/host/**", "**/api/*.go", "**/client/*.go", "**/internal/client/**", "**/internal/cli/**", "!**/testbroker/**", "!**/device/rig/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/lab, desc: the product does not use its test apparatus }
        core:
          files: ["**/internal/core/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/host, desc: the core is below the host }
            - { pkg: github.com/hearthnet/bodyline/api, desc: the core is below the client }
            - { pkg: github.com/hearthnet/bodyline/client, desc: the core is below the client }
            - { pkg: github.com/hearthnet/bodyline/internal/client, desc: the core is below the client }
            - { pkg: os, desc: the core is free of I/O }
            - { pkg: net/http, desc: the core is free of I/O }
            - { pkg: syscall, desc: the core is free of I/O }
            - { pkg: math/rand, desc: the core is free of I/O }
        parts:
          files: ["**/internal/core/**", "!**/internal/core/body/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/core/body$, desc: no part holds a Member }
        siblings:
          files: ["**/internal/core/**", "!**/internal/core/body/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/core/leader$, desc: only body wires this part }
            - { pkg: github.com/hearthnet/bodyline/internal/core/gateway, desc: only body wires this part }
            - { pkg: github.com/hearthnet/bodyline/internal/core/worker, desc: only body wires this part }
            - { pkg: github.com/hearthnet/bodyline/internal/core/divergence, desc: only body wires this part }
            - { pkg: github.com/hearthnet/bodyline/internal/core/restart, desc: only body wires this part }
        graph:
          list-mode: strict
          files: ["**/internal/core/graph/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/blob
            - github.com/hearthnet/bodyline/internal/core/ident
            - github.com/hearthnet/bodyline/internal/core/invariant
            - github.com/hearthnet/bodyline/internal/core/version
            - github.com/hearthnet/bodyline/internal/core/prefetch
            - github.com/hearthnet/bodyline/internal/core/shape
            - github.com/hearthnet/bodyline/internal/core/wire
        view:
          list-mode: strict
          files: ["**/internal/core/view/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/ident
            - github.com/hearthnet/bodyline/internal/core/invariant
            - github.com/hearthnet/bodyline/internal/core/version
            - github.com/hearthnet/bodyline/internal/core/timing
        record:
          list-mode: strict
          files: ["**/internal/core/record/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/blob
            - github.com/hearthnet/bodyline/internal/core/disk
            - github.com/hearthnet/bodyline/internal/core/graph
            - github.com/hearthnet/bodyline/internal/core/ident
            - github.com/hearthnet/bodyline/internal/core/invariant
            - github.com/hearthnet/bodyline/internal/core/version
            - github.com/hearthnet/bodyline/internal/core/shape
            - github.com/hearthnet/bodyline/internal/core/timing
            - github.com/hearthnet/bodyline/internal/core/view
            - github.com/hearthnet/bodyline/internal/core/wire
            - github.com/hearthnet/bodyline/internal/lang/value
            - github.com/klauspost/compress/s2
        judge:
          list-mode: strict
          files: ["**/internal/core/judge/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/blob
            - github.com/hearthnet/bodyline/internal/core/graph
            - github.com/hearthnet/bodyline/internal/core/former
            - github.com/hearthnet/bodyline/internal/core/handover
            - github.com/hearthnet/bodyline/internal/core/ident
            - github.com/hearthnet/bodyline/internal/core/invariant
            - github.com/hearthnet/bodyline/internal/core/version
            - github.com/hearthnet/bodyline/internal/core/prefetch
            - github.com/hearthnet/bodyline/internal/core/record
            - github.com/hearthnet/bodyline/internal/core/shape
            - github.com/hearthnet/bodyline/internal/core/timing
            - github.com/hearthnet/bodyline/internal/core/view
            - github.com/hearthnet/bodyline/internal/core/wire
        holders:
          list-mode: strict
          files: ["**/internal/core/holders/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/msg
            - github.com/hearthnet/bodyline/internal/core/record
            - github.com/hearthnet/bodyline/internal/core/timing
            - github.com/hearthnet/bodyline/internal/core/view
        limits:
          list-mode: strict
          files: ["**/internal/core/limits/*.go", "!$test"]
          allow:
            - $gostd
            - github.com/hearthnet/bodyline/internal/core/blob
            - github.com/hearthnet/bodyline/internal/core/credit
            - github.com/hearthnet/bodyline/internal/core/graph
            - github.com/hearthnet/bodyline/internal/core/judge
            - github.com/hearthnet/bodyline/internal/core/ledger
            - github.com/hearthnet/bodyline/internal/core/record
            - github.com/hearthnet/bodyline/internal/core/shape
            - github.com/hearthnet/bodyline/internal/core/stall
            - github.com/hearthnet/bodyline/internal/core/timing
            - github.com/hearthnet/bodyline/internal/core/view
        foundations:
          files: ["**/internal/core/ledger/*.go", "**/internal/core/preview/*.go", "**/internal/core/former/*.go", "**/internal/core/rollout/*.go", "**/internal/core/replica/*.go", "**/internal/core/runner/*.go", "**/internal/core/briefing/*.go", "**/internal/core/planner/*.go", "**/internal/core/timing/*.go", "**/internal/core/wire/*.go", "**/internal/core/disk/*.go", "**/internal/core/shape/*.go", "**/internal/core/ident/*.go", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/core/local, desc: this is below the parts of a member }
            - { pkg: github.com/hearthnet/bodyline/internal/core/peers, desc: this is below the parts of a member }
            - { pkg: github.com/hearthnet/bodyline/internal/core/leaderstream, desc: this is below the parts of a member }
            - { pkg: github.com/hearthnet/bodyline/internal/core/msg, desc: this is below the parts of a member }
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
