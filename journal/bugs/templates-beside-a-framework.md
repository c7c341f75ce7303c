# Uninstrumented standard templates beside a test framework were not monitored

- **Found by:** a review of the code audit; independent testing confirmed it.
- **Symptom:** A race inside such a template was "complete, no bugs" in a GoogleTest binary, and blocked in any other.
- **Cause:** A framework's archives instantiate templates too, so all were exempt.
- **Fix:** A template that instrumented code calls directly is not the framework's, and is monitored. Calls through a pointer or the PLT are not followed.
- **Cost:** One scan of the instrumented code at submission.
- **Test:** `uninstrumented_template.cpp` in tests/regressions.
