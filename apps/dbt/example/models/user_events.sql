{{ config(materialized='view', event_time='happened') }}

select user_id, name, happened
from {{ source('app', 'events') }}
where user_id is not null
