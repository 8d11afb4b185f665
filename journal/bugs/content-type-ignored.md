# A form went as JSON, and a wrong charset garbled good JSON

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** A record under `application/x-www-form-urlencoded` went as JSON, in which the device found no field, and it answered 200.
Another device labelled its UTF-8 as `us-ascii`, and `Störung` was read as `StÃ¶rung`.

**Cause.** A request's stated type had no say in its body, while an answer's stated charset had all the say.

**Fix.** A record or map goes as the plain or multipart form that is stated, and text in the stated charset. A record under an XML type is a mistake.
An answer that is valid UTF-8 outranks a Western label, and JSON outranks any label of one byte.

**What lost.** To let valid UTF-8 outrank every label would garble answers that are labelled rightly. 状态 in GBK and `Ні` in Windows-1251 are both valid UTF-8.

**Test.** `TestABodyHasTheFormThatItsContentTypeStates`, `TestAMultipartFormHasItsBytesAsFiles` and `TestAWrongCharsetDoesNotGarbleUTF8`.
