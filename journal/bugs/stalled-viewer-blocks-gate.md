# One stalled viewer made a gate refuse every joiner

Found by a model-run test of the clients and connectors.

**Symptom.** A viewer stopped reading its first segment, and its token expired. From 9 s later, 10 of 10 joiners of an idle PoP got 504, until that connection closed.

**Cause.** The gate repeats an admission until nginx has sent the segment, and admits nobody while a repetition fails. The pop-agent judged each repetition as a new
request, so an expired token, a retired key or a raised price failed it for as long as the viewer chose.

**Fix.** A repetition has the parameter `late`. The pop-agent then takes only the session from the token, and refuses it only for lack of headroom. 0 of 10 joiners get 504.

**Cost.** A stalled viewer still counts as one arrival in each window until nginx drops it, as it did with a valid token. An older pop-agent ignores the parameter.

**Tests.** `TestStalledViewerWithAnExpiredTokenBlocksNoAdmission`, and the late arrivals of `TestAdmission`.
