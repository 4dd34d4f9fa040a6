{# dbt's portable functions, where its default spelling is not DuckDB's. #}

{% macro tallyhouse_string(text) -%}
  '{{ text | replace("'", "''") }}'
{%- endmacro %}

{% macro tallyhouse__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro tallyhouse__dateadd(datepart, interval, from_date_or_timestamp) -%}
  ({{ from_date_or_timestamp }} + ({{ interval }}) * interval 1 {{ datepart }})
{%- endmacro %}

{% macro tallyhouse__datediff(first_date, second_date, datepart) -%}
  date_diff('{{ datepart }}',
    date_trunc('{{ datepart }}', ({{ first_date }})::timestamp),
    date_trunc('{{ datepart }}', ({{ second_date }})::timestamp))
{%- endmacro %}

{% macro tallyhouse__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  array_to_string(
    (list({{ measure }} {{ order_by_clause or '' }}) filter ({{ measure }} is not null))[:{{ limit_num or '' }}],
    {{ delimiter_text }})
{%- endmacro %}

{# dbt's own null-safe form is a CASE, which DuckDB would try for every pair of rows in a merge. #}
{% macro tallyhouse__equals(expr1, expr2) -%}
  ({{ expr1 }} {{ 'is not distinct from' if adapter.behavior.enable_truthy_nulls_equals_macro.no_warn else '=' }} {{ expr2 }})
{%- endmacro %}
