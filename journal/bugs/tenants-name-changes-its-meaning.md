# A name that began with the tenant passed to another namespace

**Found by** the developer of the first fix (a model).

**How it showed.** After the first fix, `acme.staging` meant the nested namespace while `acme` existed, and `staging` otherwise. So a job that had worked on the nested one went on to drop `staging` once `acme` had been dropped.

**Cause.** Both meanings were allowed at once, and what existed chose between them.

**Fix.** The name is refused while both `acme` and `staging` exist, so no statement that works can pass to another namespace that exists. We weighed always taking the tenant's meaning, and refusing namespaces of the tenant's name. Each would break more programs than this does.

**Cost.** A tenant with both must write `acme.acme.staging`. In a tenant with no namespace `acme`, the name means `staging`, as the manual says and as tools need.

**Test.** `ToolStatementsIT#aNameCanBeginWithItsOwnTenantAndNoOther`, which failed before.
