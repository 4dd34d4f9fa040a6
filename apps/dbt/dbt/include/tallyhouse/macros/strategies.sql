{# Each incremental strategy makes one commit, so no reader sees rows deleted and not yet replaced. #}

{% macro tallyhouse__get_incremental_default_sql(args) %}
  {{ return(get_incremental_merge_sql(args) if args['unique_key'] else get_incremental_append_sql(args)) }}
{% endmacro %}

{% macro tallyhouse__get_incremental_delete_insert_sql(args) %}
  begin;
  {{ default__get_incremental_delete_insert_sql(args) }};
  commit
{% endmacro %}

{% macro tallyhouse__get_incremental_microbatch_sql(args) %}
  {% set time = config.get('event_time') %}
  begin;
  delete from {{ args['target_relation'] }} as DBT_INTERNAL_DEST
  where {{ time }} >= '{{ model.batch.event_time_start }}' and {{ time }} < '{{ model.batch.event_time_end }}'
    {% for predicate in args['incremental_predicates'] or [] %} and ({{ predicate }}) {% endfor %};
  {{ get_incremental_append_sql(args) }};
  commit
{% endmacro %}
