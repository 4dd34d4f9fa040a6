# A dbt seed rounded a long number beside a fraction

**Found by** an independent tester (a model).

**How it showed.** 9007199254740993 became 9007199254740992 when its column also had 0.5.

**Cause.** Any fraction made the column a double.

**Fix.** A column with a number that a double would change is a decimal. At first that included doubles that were printed with 17 digits, whose seeds then failed, as a second tester showed.

**Cost.** None.

**Test.** `test_dbt.py#test_a_seed_keeps_more_digits_than_a_double_has` failed before the fix.
