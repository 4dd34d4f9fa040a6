{# There are no temporary tables. An ordinary one stands in, and whoever asked for it drops it. #}
{% macro tallyhouse__create_table_as(temporary, relation, sql) %}
  {% set partitioning = config.get('partitioned_by') %}
  {% if config.get('contract').enforced and not temporary %}
    {{ get_assert_columns_equivalent(sql) }}
    {% set sql = get_select_subquery(sql) %}
  {% endif %}
  {{ config.get('sql_header') or '' }}
  {# If dbt is wrong that the table is absent, its rows must not pay for that. #}
  create {{ 'or replace ' if temporary or load_cached_relation(relation) }}table {{ relation.render() }}
  {% if partitioning and not temporary %}
    partitioned by ({{ partitioning if partitioning is string else partitioning | join(', ') }})
  {% endif %}
  as (
    {{ sql }}
  )
{% endmacro %}

{# A contract's bare numeric is any decimal. A cast to it has a scale that depends on the value. #}
{% macro tallyhouse__get_assert_columns_equivalent(sql) %}
  {% set header = config.get('sql_header') %}
  {% set bare = [] %}
  {% for column in model['columns'].values() if column.data_type | lower in ('numeric', 'decimal') %}
    {% do bare.append(column.name | lower) %}
  {% endfor %}
  {% set casts = [] %}
  {% for column in (get_column_schema_from_query(sql, header) if bare else []) %}
    {% if column.name | lower in bare and modules.re.fullmatch('(?i)decimal[(][0-9, ]+[)]', column.dtype) %}
      {% do casts.append('cast(null as numeric) as ' ~ column.quoted) %}
    {% endif %}
  {% endfor %}
  {% set checked = 'select * replace (%s) from (\n%s\n)' % (casts | join(', '), sql) if casts else sql %}
  {{ return(assert_columns_equivalent(checked)) }}
{% endmacro %}

{# Runs may overlap, and under one name each could take the other's rows. What failed runs have left is dropped. #}
{% macro tallyhouse__make_temp_relation(base_relation, suffix) %}
  {% if model is defined and model.resource_type == 'unit_test' %}
    {# Different models' tests may share a name. #}
    {% set base_relation = default__make_temp_relation(base_relation, '_' ~ local_md5(model.unique_id)[:8]) %}
  {% endif %}
  {% do adapter.drop_leftovers(base_relation, '__dbt_run_') %}
  {{ return(default__make_temp_relation(base_relation, '__dbt_run_' ~ invocation_id[:8] ~ suffix)) }}
{% endmacro %}

{% macro tallyhouse__create_view_as(relation, sql) %}
  {% if config.get('contract').enforced %}{{ get_assert_columns_equivalent(sql) }}{% endif %}
  {{ config.get('sql_header') or '' }}
  create or replace view {{ relation.render() }} as (
    {{ sql }}
  )
{% endmacro %}

{% macro tallyhouse__post_snapshot(staging_relation) %}
  {% do adapter.drop_relation(staging_relation) %}
{% endmacro %}

{% macro tallyhouse__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% for column in add_columns or [] %}
    {% do run_query('alter table ' ~ relation.render() ~ ' add column ' ~ column.quoted ~ ' ' ~ column.dtype) %}
  {% endfor %}
  {% for column in remove_columns or [] %}
    {% do run_query('alter table ' ~ relation.render() ~ ' drop column ' ~ column.quoted) %}
  {% endfor %}
{% endmacro %}

{% macro tallyhouse__alter_column_type(relation, column_name, new_column_type) %}
  {% call statement('alter_column_type') %}
    alter table {{ relation.render() }} alter column {{ adapter.quote(column_name) }} type {{ new_column_type }}
  {% endcall %}
{% endmacro %}

{% macro tallyhouse__alter_relation_comment(relation, comment) %}
  comment on {{ relation.type }} {{ relation.render() }} is {{ tallyhouse_string(comment) }}
{% endmacro %}

{% macro tallyhouse__alter_column_comment(relation, column_dict) %}
  {% set present = adapter.get_columns_in_relation(relation) | map(attribute='name') | map('lower') | list %}
  {% for name, column in column_dict.items() if name | lower in present and column.description %}
    comment on column {{ relation.render() }}.{{ adapter.quote(name) }} is {{ tallyhouse_string(column.description) }};
  {% endfor %}
{% endmacro %}

{# Nobody would want a staging table back, and keeping one would delay the erasure of its rows. #}
{% macro tallyhouse__drop_table(relation) %}
  drop table if exists {{ relation.render() }} {{ 'purge' if '__dbt_' in relation.identifier }}
{% endmacro %}
