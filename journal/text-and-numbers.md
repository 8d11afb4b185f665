# Text and numbers as people see them

**Text is never normalised, in values or in programs. Numbers round as they are printed. Only formulas are changed on their way to a spreadsheet.**

## Accents

HCL's parser puts quoted text in normal form C, and nothing did so to values. `value == "e\u0301"` was false for that very text, and no
program could name a topic, key or file that was spelt with a separate accent.

| Option | Why not |
|---|---|
| Normalise values as they enter | What comes out is no longer what was sent, and a file name that passes through stops naming its file. |
| Compare by canonical equivalence | Every match would need it: fields, enums, keys, `changed`, patterns. Brokers and file systems still would not. |
| **Keep programs as written, and offer `normalize`** | Chosen. One rule. It costs a program that was saved decomposed and relied on the parser. |

A `cty.String` cannot hold such text, so the literal is marked with its spelling, found by aligning the parser's result with the
source. That leaves heredocs, `~` and `$${` to the parser.

## Rounding

`fixed` rounded the binary value to even, and `round` rounded a product away from zero, so 21.25 gave 21.2 and 21.3. Giving `fixed` the
old `round` would have left 1.005 at 1.00 and made `round(1e300, 10)` overflow. Both now round the shortest decimal form. The product
is still used when it is far from a half. A seeded test compares both with `big.Rat`.

The sign of zero is dropped where a float is made, encoded or decoded, not where it is printed: `distinct` and keys go by the binary form.

## Escapes and the size limit

Six million `\u00e9` are 12 MB as a value and 36 MB as JSON, past the 32 MiB that a line may have. Raising that to the worst case,
96 MiB, would triple what one request can make a host hold. Instead a line that reaches the limit has its escapes written out in place.

## Formulas

Quoting does not stop a spreadsheet from running `=1+1`, so such a cell gets a leading `'`. Numbers with a sign are spared, or `fixed(-3.5, 1)` would
become text. Semicolons, tabs and line ends begin a cell too, even inside quotes, since many locales split there. Most CSV is written by a template in
`file`, not by `format`, so the guard also goes by the file's extension. Applying it twice changes nothing.

## Stored programs

A format 1 program has its types in normal form C beside the source as it was saved, so with a decomposed name it no longer loaded, and with a
decomposed literal it silently meant something else. Asking owners to deploy once more before upgrading was no fix. The stored program now says
whether its text is `as_written`, and loading and rolling back obey that.
