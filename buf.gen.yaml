version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/reprise-grid/reprise
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=github.com/reprise-grid/reprise
