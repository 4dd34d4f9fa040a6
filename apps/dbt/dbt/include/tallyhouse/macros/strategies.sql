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

{# The condition that picks the rows of a table which the model has not consumed yet. #}
{% macro new_rows(relation) -%}
  {#- With --empty, the relation is a subquery that has no rows, and no offset may move. -#}
  {%- if relation.limit == 0 -%}
    false
  {%- else -%}
    _last_updated_sequence_number > consumed({{ tallyhouse_string(relation | string) }})
  {%- endif -%}
{%- endmacro %}

{# The model's query is part of the statement that writes the target, which is what moves the target's offsets. #}
{% macro get_incremental_new_rows_sql(args) %}
  {% set target = args['target_relation'] %}
  {% set columns = args['dest_columns'] | map(attribute='quoted') | list %}
  {% set key = args['unique_key'] or [] %}
  {% set keys = [key] if key is string else key %}
  {% set rows %}
    select {{ columns | join(', ') }}
    from ({{ tallyhouse_unless_rounded(args['sql'], args['temp_relation'], target) }})
  {% endset %}
  {% if not keys %}
    insert into {{ target }} ({{ columns | join(', ') }}) {{ rows }}
  {% else %}
    merge into {{ target }} as DBT_INTERNAL_DEST
    using (
      with dbt_made as materialized ({{ rows }})
      select *, true as dbt_is_new from dbt_made
      union all by name
      select distinct {% for part in keys %}{{ part }} as dbt_key_{{ loop.index }}, {% endfor %}false as dbt_is_new
      from dbt_made
    ) as DBT_INTERNAL_SOURCE
    on not dbt_is_new
    {% for part in keys %} and DBT_INTERNAL_DEST.{{ part }} is not distinct from dbt_key_{{ loop.index }}{% endfor %}
    {% for predicate in args['incremental_predicates'] or [] %} and ({{ predicate }}) {% endfor %}
    when matched then delete
    when not matched and dbt_is_new then insert ({{ columns | join(', ') }}) values ({{ columns | join(', ') }})
  {% endif %}
{% endmacro %}
