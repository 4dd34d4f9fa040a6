{# dbt's own materializations swap tables by two renames, between which a reader finds none. These replace in place. #}

{% materialization table, adapter='tallyhouse' %}
  {% set target = tallyhouse_start_build('table') %}
  {% call statement('main') %}{{ get_create_table_as_sql(false, target, sql) }}{% endcall %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% materialization view, adapter='tallyhouse' %}
  {% set target = tallyhouse_start_build('view') %}
  {% call statement('main') %}{{ get_create_view_as_sql(target, sql) }}{% endcall %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% materialization incremental, adapter='tallyhouse' %}
  {% set strategy = adapter.get_incremental_strategy_macro(context, config.get('incremental_strategy') or 'default') %}
  {% set existing = load_cached_relation(this) %}
  {% set target = tallyhouse_start_build('table') %}
  {% if existing is none or not existing.is_table or should_full_refresh() %}
    {% call statement('main') %}{{ get_create_table_as_sql(false, target, sql) }}{% endcall %}
  {% else %}
    {% set increment = make_temp_relation(target) %}
    {% do run_query(get_create_table_as_sql(true, increment, sql)) %}
    {% set on_change = incremental_validate_on_schema_change(config.get('on_schema_change')) %}
    {% set change = strategy({
      'target_relation': target,
      'temp_relation': increment,
      'unique_key': config.get('unique_key'),
      'dest_columns': process_schema_changes(on_change, increment, target) or adapter.get_columns_in_relation(target),
      'incremental_predicates': config.get('predicates') or config.get('incremental_predicates'),
    }) %}
    {% call statement('main') %}{{ change }}{% endcall %}
    {% do adapter.drop_relation(increment) %}
  {% endif %}
  {{ return(tallyhouse_finish_build(target)) }}
{% endmaterialization %}

{% macro tallyhouse_start_build(type) %}
  {% if config.get('grants') %}
    {% do exceptions.raise_compiler_error("Tallyhouse keeps grants on credentials, so a model cannot have any") %}
  {% endif %}
  {{ run_hooks(pre_hooks, inside_transaction=false) }}
  {{ run_hooks(pre_hooks, inside_transaction=true) }}
  {% set existing = load_cached_relation(this) %}
  {% if existing is not none and existing.type != type %}
    {# A model with a mistake must not cost the relation that it was to replace. #}
    {% do run_query(get_empty_subquery_sql(sql, config.get('sql_header'))) %}
    {% do adapter.drop_relation(existing) %}
  {% endif %}
  {{ return(this.incorporate(type=type)) }}
{% endmacro %}

{% macro tallyhouse_finish_build(target) %}
  {% do persist_docs(target, model, for_columns=target.is_table) %}
  {{ run_hooks(post_hooks, inside_transaction=true) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=false) }}
  {{ return({'relations': [target]}) }}
{% endmacro %}
