# Commands garbled their arguments when there was no locale

**Found by** two independent testers (models), one on SQL and one on the clients.

**How it showed.** Under cron or in a bare container, `tallyhouse sql "DELETE ... WHERE city <> 'Zürich'"` deleted Zürich too, and exited
with 0. `INSERT` stored U+FFFD, and `read --where` found nothing.

**Cause.** The JVM decodes arguments by the locale before any of our code runs, and with none it replaces every byte above 127. Its standard
output followed the locale too.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` when the locale's encoding is ASCII. `Main` refuses any argument that holds U+FFFD, which covers
bytes that are not text in a real locale, a system without `C.UTF-8`, and a start by plain `java`. Output is always UTF-8.

Setting the locale always was rejected, since it would refuse what a Latin-1 terminal types. Reading `/proc/self/cmdline` would leave file
names broken, because Java encodes those by the locale as well.

**Cost.** One `locale` process for each command, not measured. The command that `pin` runs inherits the setting. A real U+FFFD must come on
standard input, or as `chr(65533)`.

**Test.** `CommandOutcomesIT#withNoLocaleTextArrivesAsTypedOrIsRefused`, which runs the launcher with an empty environment.
