{# A table has the types of its first run, in which `0 as amount` was an integer. SQL would round later rows to fit. #}
{% macro tallyhouse_refuse_rounding(new_rows, target, unchecked=[]) %}
  {% set checks = [] %}
  {% for risk in tallyhouse_rounding_risks(new_rows, target, unchecked) %}
    {% do checks.append('any_value(' ~ risk.message ~ ') filter (' ~ risk.condition ~ ')') %}
  {% endfor %}
  {% set problem = checks and run_query('select coalesce(' ~ checks | join(', ') ~ ') from ' ~ new_rows)[0][0] %}
  {% if problem %}
    {% do exceptions.raise_compiler_error(problem ~ ". Cast the value to that type if it may be rounded."
      ~ " Otherwise give the table a wider column, as with CREATE OR REPLACE TABLE " ~ target
      ~ " AS SELECT * REPLACE (x::DOUBLE AS x) FROM " ~ target) %}
  {% endif %}
{% endmacro %}

{# The same check, as part of a query that has the columns of the table `shape`. #}
{% macro tallyhouse_unless_rounded(query, shape, target) %}
  {% set risks = tallyhouse_rounding_risks(shape, target) %}
  select * {% for risk in risks %}{{ 'replace (' if loop.first else ', ' }}
    case when {{ risk.condition }} then error({{ risk.message }}) else {{ risk.column }} end as {{ risk.column }}
    {{ ')' if loop.last }}
  {% endfor %}
  from (
    {{ query }}
  )
{% endmacro %}

{% macro tallyhouse_rounding_risks(new_rows, target, unchecked=[]) %}
  {% set stored = {} %}
  {% for column in adapter.get_columns_in_relation(target) %}
    {% do stored.update({column.name | lower: column.dtype}) %}
  {% endfor %}
  {% set risks = [] %}
  {% for column in adapter.get_columns_in_relation(new_rows) if column.name | lower not in unchecked %}
    {% set type = stored.get(column.name | lower, column.dtype) %}
    {% if type != column.dtype and modules.re.match('(INTEGER|BIGINT|DECIMAL|FLOAT|DOUBLE|DATE|STRUCT|MAP)', type) %}
      {% set text = 'The column ' ~ column.name ~ ' of ' ~ target ~ ' is ' ~ type ~ ', which would round ' %}
      {% do risks.append({
        'column': column.quoted,
        'condition': tallyhouse_is_rounded(column, type),
        'message': tallyhouse_string(text) ~ ' || ' ~ column.quoted ~ '::varchar',
      }) %}
    {% endif %}
  {% endfor %}
  {{ return(risks) }}
{% endmacro %}

{# A double column is inexact by choice, so it need only keep whole numbers. #}
{% macro tallyhouse_is_rounded(column, type) %}
  {% set is_text = column.dtype in ('VARCHAR', 'JSON') %}
  {% if type == 'DOUBLE' and not (column.dtype == 'BIGINT' or column.dtype.endswith(',0)')) %}
    false
  {% else %}
    {% if type.startswith(('STRUCT', 'MAP')) %}
      {% set exact = modules.re.sub('(?<=[ (])(INTEGER|BIGINT|DECIMAL[(][0-9, ]+[)])(?=[,)[])', 'DOUBLE', type) %}
    {% elif is_text %}
      {% set exact = ('timestamp' if type.startswith('DATE') else 'double') ~ '[]' * type.count('[]') %}
    {% else %}
      {% set exact = column.dtype %}
    {% endif %}
    try_cast(try_cast({{ column.quoted }} as {{ type }}) as {{ exact }}) <> try_cast({{ column.quoted }} as {{ exact }})
  {% endif %}
{% endmacro %}
