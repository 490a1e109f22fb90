# Node confused keys of records that are not UTF-8

A tester, which is a model, reported this of release 0.6.0. Keys such as `caf\xe8` and `caf\xe9`, which C can store, came out in Node as one string. That string found neither record, or a third. Strings with different lone surrogates also went in as one key.

**Cause.** Node-API's conversions put U+FFFD in the place of whatever does not fit.

**Fix.** `Js::string` escapes stray bytes as Python does, and `Js::exact_text` undoes that. It refuses a string that would not come back the same. Names of tables and columns go the same way. Refusing such text in C was not enough, since databases may hold it already.

**Test.** "text that is not UTF-8 leads back to its own record" in `node_api_test.js`. It fails without the fix.

**Cost.** One more pass over each text.
