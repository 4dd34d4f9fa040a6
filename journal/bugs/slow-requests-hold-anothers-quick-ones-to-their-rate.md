# One tenant's slow requests get another's quick ones refused

**Found by** a developer, who ran an independent tester's script on starved cores. Beside 900 connections that posted files of 60 KB, a tenant that sent 100 small posts a second had a fifth of them refused as "has had its share".

**Cause,** by reading. Waiting tenants took turns request by request. Each place that the light tenant freed went to the heavy one, which kept it for seconds. So the light tenant began no more requests than the heavy one ended. Its equal part of the window counted only while it had nothing waiting.

**Fix.** A free place goes first to a line that has less than its equal part under way.

**Test.** `OverloadTest#quickRequestsAreNotHeldToTheRateOfAnotherTenantsSlowOnes`.
