{# A seed is loaded aside, with the types that its file needs now, and then replaces its table in one commit. #}
{% macro tallyhouse__create_csv_table(model, agate_table) %}{% endmacro %}

{% macro tallyhouse__reset_csv_table(model, full_refresh, old_relation, agate_table) %}{% endmacro %}

{% macro tallyhouse__load_csv_rows(model, agate_table) %}
  {% set names = agate_table.column_names %}
  {% set loaded = make_temp_relation(this.incorporate(type='table')) %}
  {% call statement('create_seed') %}
    create or replace table {{ loaded.render() }} (
    {% for name in names %}
      {{ adapter.quote_seed_column(name, config.get('quote_columns')) }}
      {% set type = config.get('column_types', {}).get(name) or adapter.convert_type(agate_table, loop.index0) %}
      {{ api.Column.translate_type(type) }}
      {{ ',' if not loop.last }}
    {% endfor %}
    )
  {% endcall %}
  {% set insert = 'insert into ' ~ loaded.render() ~ ' values ' %}
  {% set row = '(' ~ (['?'] * names | length) | join(',') ~ ')' %}
  {% for values in adapter.seed_batches(agate_table) %}
    {% set rows = [row] * (values | length // names | length) %}
    {% do adapter.add_query(insert ~ rows | join(','), bindings=values, abridge_sql_log=true) %}
  {% endfor %}
  {% do adapter.add_query('create or replace table ' ~ this.render() ~ ' as from ' ~ loaded.render()) %}
  {% do adapter.drop_relation(loaded) %}
  {{ return(insert ~ row) }}
{% endmacro %}
