# The HTML report hid an outage

**Finder.** A model tester.

**Symptom.** A power cut with reads of 557 s had the verdict "met over the whole run", and was drawn as 1 ms with empty
logs. Long axis labels were clipped.

**Cause.** The verdict did not say that it leaves out cap and fault windows, and intervals without data were drawn as
zeros.

**Fix.** The verdict names those windows and their longest read. Charts shade fault windows, leave gaps without data,
and abbreviate long labels.

**Cost.** None.

**Test.** `test_html_report_shows_a_power_cut`.
