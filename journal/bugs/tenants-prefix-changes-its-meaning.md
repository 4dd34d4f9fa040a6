# A nested schema's name came to mean another schema

**Found by** an independent tester (a model).

**How it showed.** In the tenant `acme`, a job that dropped and rebuilt `acme.staging` overwrote `staging`, and then dropped it.

**Cause.** Once the nested schema was gone, its first level was taken for the tenant.

**Fix.** A namespace with the tenant's name takes all names that begin with it, except `acme.acme`. The meaning still depends on that one namespace:
without it, `acme.staging` is `staging`. Always reading the tenant would have redirected existing nested names in silence.

**Cost.** A tenant that has such a namespace cannot put its name before other namespaces.

**Test.** `ToolStatementsIT#aNameCanBeginWithItsOwnTenantAndNoOther`.
