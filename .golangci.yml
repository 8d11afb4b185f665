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
          files: ["**/internal/core/**", "**/internal/lang/**", "**/internal/host/**", "**/internal/client/**", "**/internal/cli/**", "!**/testbroker/**", "!**/device/rig/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/lab, desc: the product does not use its test apparatus }
        core:
          files: ["**/internal/core/**", "!$test"]
          deny:
            - { pkg: github.com/hearthnet/bodyline/internal/host, desc: the core is below the host }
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
            - { pkg: github.com/hearthnet/bodyline/internal/core/accord, desc: only body wires this part }
            - { pkg: github.com/hearthnet/bodyline/internal/core/restart, desc: only body wires this part }
        foundations:
          files: ["**/internal/core/ledger/*.go", "**/internal/core/replica/*.go", "**/internal/core/runner/*.go", "**/internal/core/planner/*.go", "**/internal/core/timing/*.go", "**/internal/core/reconfig/*.go", "**/internal/core/wire/*.go", "**/internal/core/disk/*.go", "**/internal/core/shape/*.go", "**/internal/core/ident/*.go", "!$test"]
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
