# A public Go client

**Problem.** `bodyline.Client` was an alias of an internal type, so `go doc` showed none of its 77 methods. Some of them
returned types that a caller could not name, such as `Values`. A program that only sent values imported the root
package, and so linked the host and Pebble.

**Choice.** The client moved to `client`, and the JSON types to `api`. The root keeps its names as aliases.

| A program in another module that sends one value, on linux/amd64, without cgo and unstripped | Size |
|---|---|
| Importing the root, before | 27.5 MB |
| Importing the root, after | 27.5 MB |
| Importing `client` | 13.7 MB |

**Options that were not built.**

- More aliases in the root would name the types, but show no methods and still link the host.
- Making all of `internal/client/protocol` public is a simpler move, but publishes the stream's frames. They stay internal.

`Inspect` and `Pick` took or returned a host's own structures, so they moved to `hostdir`, the first as `Require`. `AsHost`
and `HomeHasMajority` moved to `internal/client/ashost`.

**What remains.** A few types, such as `api.Error` and `api.Query`, are aliases, since the core and the kinds define them
and may not import `api`. `go doc` does not list an alias's fields, so the comments of the main ones do. `Apply`,
`Funnel`, `SendLoose` and the methods for upgrades serve hosts and operators, but are public because they use the client's
private parts. The client still links the language's parser, since `api` takes its queries from the history kind.

One test walks every type that the client takes or returns, with its fields, and fails if one has no public name. It
leaves out `Apply`. Another fails if the client depends on the store, the log or the listener. Each was seen to fail, with
an alias removed and with the store imported.

**A wrong guess.** The linter's pattern `**/client/**` matches absolute paths, so it covered a whole checkout that lay under
a folder of that name. The rule names `**/client/*.go`.
