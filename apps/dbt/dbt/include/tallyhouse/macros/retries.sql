{# Only the user can tell whether a write that may have landed is to be made again. No hook runs until then. #}
{% macro tallyhouse_retry_skips_write() %}
  {% set id = model.unique_id %}
  {% if not adapter.may_have_landed(id) or adapter.is_named_in('TALLYHOUSE_ROWS_MISSING', id) %}
    {{ return(false) }}
  {% elif adapter.is_named_in('TALLYHOUSE_ROWS_PRESENT', id) %}
    {{ return(true) }}
  {% elif tallyhouse_replaces_its_rows() %}
    {{ return(false) }}
  {% endif %}
  {% do exceptions.raise_compiler_error(
    "The failed run may have added its rows to " ~ this ~ ", and a retry would append them again. Once none of that"
    ~ " run's queries is still open, look at the table.\n"
    ~ "If the rows are there, go on from the post-hooks: TALLYHOUSE_ROWS_PRESENT=" ~ id ~ " dbt retry\n"
    ~ "If they are not, build the model again: TALLYHOUSE_ROWS_MISSING=" ~ id ~ " dbt retry") %}
{% endmacro %}

{# A key finds no row in which it is null, nor one that a predicate hides. #}
{% macro tallyhouse_replaces_its_rows() %}
  {% set strategy = config.get('incremental_strategy') or 'default' %}
  {% set key = config.get('unique_key') %}
  {% if strategy in ('microbatch', 'new_rows') %}
    {{ return(true) }}
  {% elif strategy not in ('default', 'merge', 'delete+insert') or not key
      or config.get('predicates') or config.get('incremental_predicates') or tallyhouse_builds_on_itself() %}
    {{ return(false) }}
  {% endif %}
  {% set query %}
    select 1 from {{ this }}
    where {% for part in ([key] if key is string else key) %}{{ ' or ' if not loop.first }}({{ part }}) is null{% endfor %}
    limit 1
  {% endset %}
  {{ return(run_query(query) | length == 0) }}
{% endmacro %}

{# Its rows may then differ the second time, as a running total's do. Reading a watermark does no harm. #}
{% macro tallyhouse_builds_on_itself() %}
  {% set name = '(?:"?\\w+"?\\.)*"?' ~ modules.re.escape(this.identifier) ~ '(?!\\w)"?' %}
  {% set watermark = '(?is)>=?\\s*[(]\\s*select\\b(?:(?!\\bfrom\\b).)*\\bfrom\\s+' ~ name ~ '\\s*[)]' %}
  {% set own = '(?i)(?<!\\w)"?' ~ modules.re.escape(this.schema) ~ '"?\\.' ~ name %}
  {{ return(modules.re.search(own, modules.re.sub(watermark, '', sql)) is not none) }}
{% endmacro %}
