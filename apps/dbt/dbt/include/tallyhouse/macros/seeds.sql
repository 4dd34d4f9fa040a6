{# The old rows are removed by the transaction that loads the new ones. #}
{% macro tallyhouse__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {{ return(default__reset_csv_table(model, full_refresh, old_relation, agate_table) if full_refresh else '') }}
{% endmacro %}

{% macro tallyhouse__load_csv_rows(model, agate_table) %}
  {% set names = agate_table.column_names %}
  {% set insert = 'insert into ' ~ this.render() ~ ' (' ~ get_seed_column_quoted_csv(model, names) ~ ') values ' %}
  {% set row = '(' ~ (['?'] * names | length) | join(',') ~ ')' %}
  {% do adapter.add_query('begin; truncate ' ~ this.render()) %}
  {% for values in adapter.seed_batches(agate_table) %}
    {% set rows = [row] * (values | length // names | length) %}
    {% do adapter.add_query(insert ~ rows | join(','), bindings=values, abridge_sql_log=true) %}
  {% endfor %}
  {% do adapter.add_query('commit') %}
  {{ return(insert ~ row) }}
{% endmacro %}
